//! Runs Windows programs under Wine, in an overlay's scratch folder.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use crate::common::{Outcome, Overlay, text};

const REPOSITORY: &str = env!("CARGO_MANIFEST_DIR");
const CONFIG: &str = r"cluster\ridgeline.toml";

static SHARED: LazyLock<Wine> = LazyLock::new(|| Wine::start("wine", None));

/// One Windows machine.
pub struct Wine {
    /// Wine's own files. They are kept between runs, since making them takes several seconds.
    prefix: PathBuf,
    /// Its network namespace, if that is not ours.
    network: Option<File>,
}

impl Wine {
    /// Wine's server opens the sockets, so a machine with a network of its own needs its own `name`.
    pub fn start(name: &str, network: Option<File>) -> Self {
        let wine = Self { prefix: Path::new(env!("CARGO_TARGET_TMPDIR")).join(name), network };
        fs::create_dir_all(&wine.prefix).unwrap();
        // An earlier run's server may be in a network that has gone.
        wine.quietly("wineserver", "-k");
        // Wine's background programs would otherwise inherit a test's pipes, and hold them open.
        // They end by themselves 30 s after the last test.
        assert!(wine.quietly("wineserver", "-p30") && wine.quietly("wineboot", "--init"));
        let library = wine.prefix.join("drive_c/windows/system32/bcryptprimitives.dll");
        if !library.exists() {
            compile(&library, &["-shared", "tests/windows/process_prng.c", "-ladvapi32"]);
        }
        compile(&wine.prefix.join("exit_code.exe"), &["tests/windows/exit_code.c"]);
        wine
    }

    /// A Windows program in `folder`, with arguments that are separated by spaces.
    pub fn run(&self, folder: &Path, program: impl AsRef<Path>, words: &str) -> Command {
        let script =
            r#"f=$(mktemp); wine "$0" "$f" "$@"; c=$(cat "$f"); rm "$f"; exit "${c:-101}""#;
        let mut command = self.command("sh");
        command.args(["-c", script]).arg(self.prefix.join("exit_code.exe")).arg(program.as_ref());
        command.current_dir(folder).args(words.split_whitespace());
        command
    }

    fn quietly(&self, program: &str, argument: &str) -> bool {
        let mut command = self.command(program);
        let status = command.arg(argument).stdout(Stdio::null()).stderr(Stdio::null()).status();
        status.expect("Wine is installed").success()
    }

    fn command(&self, program: &str) -> Command {
        // Wine cannot start a program whose heap the kernel has put, by chance, at an address that
        // Windows has fixed.
        let mut command = Command::new("setarch");
        command.arg("--addr-no-randomize");
        if let Some(network) = &self.network {
            let (us, number) = (std::process::id(), network.as_raw_fd());
            command.arg("nsenter").arg(format!("--net=/proc/{us}/fd/{number}"));
        }
        command.arg(program);
        command.env("WINEPREFIX", &self.prefix).env("WINEDEBUG", "-all").stdin(Stdio::null());
        // No desktop entries, and no offer to download .NET or a browser engine.
        command.env("WINEDLLOVERRIDES", "mscoree,mshtml,winemenubuilder.exe=");
        for name in ["display", "http_proxy", "https_proxy", "all_proxy", "no_proxy"] {
            command.env_remove(name).env_remove(name.to_uppercase());
        }
        command
    }
}

/// A file that `.ci/windows` has built.
pub fn built(name: &str) -> PathBuf {
    let path = Path::new(REPOSITORY).join("target/windows/x86_64-pc-windows-gnu/debug").join(name);
    assert!(path.exists(), "there is no {}: run .ci/windows", path.display());
    path
}

/// Compiles C for Windows. Paths start at the top of the repository.
pub fn compile(to: &Path, arguments: &[&str]) {
    fs::create_dir_all(to.parent().unwrap()).unwrap();
    let mut gcc = Command::new("x86_64-w64-mingw32-gcc");
    gcc.current_dir(REPOSITORY).args(["-Wall", "-Werror", "-o", text(to)]).args(arguments);
    let output = gcc.output().expect("MinGW is installed");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

impl Overlay {
    /// A Windows program, with arguments that are separated by spaces.
    pub fn wine(&self, program: impl AsRef<Path>, words: &str) -> Command {
        let mut command = SHARED.run(&self.path(""), program, words);
        command.env("RIDGELINE_CONFIG", CONFIG);
        command
    }

    /// Starts `ridgeline.exe` as our own child, which can be killed.
    pub fn spawn_windows(&self, words: &str) -> Child {
        let mut command = SHARED.command("wine");
        command.current_dir(self.path("")).env("RIDGELINE_CONFIG", CONFIG);
        command.arg(built("ridgeline.exe")).args(words.split(' ')).spawn().unwrap()
    }

    /// Runs `ridgeline.exe` with `--json`.
    pub fn windows(&self, words: &str) -> Outcome {
        Outcome::of(&mut self.wine(built("ridgeline.exe"), words))
    }
}
