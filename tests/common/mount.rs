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

    /// As desktops mount a Windows disk: with no executable bit, and with Windows' rules for names.
    pub fn ntfs(overlay: &Overlay, at: &str) -> Self {
        let (image, at) = (overlay.path("ntfs.img"), overlay.path(at));
        File::create(&image).and_then(|image| image.set_len(32 << 20)).unwrap();
        fs::create_dir_all(&at).unwrap();
        run("mkntfs", &["--force", "--quick", text(&image)]);
        run("ntfs-3g", &["-o", "windows_names", text(&image), text(&at)]);
        Self(at)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}
