//! Real mounts, which need root.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use super::{Overlay, text};

#[track_caller]
pub fn run(program: &str, arguments: &[&str]) {
    let output = Command::new(program).args(arguments).output().expect(program);
    assert!(output.status.success(), "{program} {arguments:?}: {output:?}");
}

/// Unmounts when it is dropped.
pub struct Mount(pub PathBuf);

impl Mount {
    #[track_caller]
    pub fn new(at: PathBuf, arguments: &[&str]) -> Self {
        fs::create_dir_all(&at).unwrap();
        run("mount", &[arguments, &[text(&at)]].concat());
        Self(at)
    }

    pub fn tmpfs(at: PathBuf, mib: usize) -> Self {
        Self::new(at, &["-t", "tmpfs", "-o", &format!("size={mib}m"), "none"])
    }

    /// Mounts a folder on itself: the same device, but another mount.
    pub fn bind(at: &Path, options: &str) -> Self {
        Self::new(at.into(), &["--bind", "-o", options, text(at)])
    }

    /// Makes a file system in `AT.img`, and mounts it. XFS takes no smaller one.
    pub fn formatted(overlay: &Overlay, system: &str, at: &str) -> Self {
        let image = overlay.path(&format!("{at}.img"));
        let mib = if system == "xfs" { 300 } else { 96 };
        File::create(&image).and_then(|image| image.set_len(mib << 20)).unwrap();
        let options: &[_] = if system == "ntfs" { &["--force", "--quick"] } else { &[] };
        run(&format!("mkfs.{system}"), &[options, &["-q", text(&image)]].concat());
        Self::image(overlay, system, at)
    }

    /// Mounts `AT.img`, which may be a copy of one that is mounted.
    pub fn image(overlay: &Overlay, system: &str, at: &str) -> Self {
        let image = overlay.path(&format!("{at}.img"));
        let options = match system {
            "xfs" => "loop,nouuid",
            "ntfs" => "loop,umask=022",
            _ => "loop",
        };
        Self::new(overlay.path(at), &["-t", system, "-o", options, text(&image)])
    }

    /// Fills the disk but for so many bytes.
    pub fn leave_free(&self, bytes: u64) {
        let space = rustix::fs::statvfs(&self.0).unwrap();
        let length = (space.f_bavail * space.f_frsize - bytes).to_string();
        run("fallocate", &["--posix", "--length", &length, text(&self.0.join("filler"))]);
    }

    /// As desktops mount a Windows disk: with no executable bit, and with Windows' rules for names.
    pub fn ntfs(overlay: &Overlay, at: &str) -> Self {
        let (image, at) = (overlay.path("ntfs.img"), overlay.path(at));
        File::create(&image).and_then(|image| image.set_len(32 << 20)).unwrap();
        fs::create_dir_all(&at).unwrap();
        run("mkntfs", &["--force", "--quick", text(&image)]);
        run("ntfs-3g", &["-o", "windows_names,umask=022", text(&image), text(&at)]);
        Self(at)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}
