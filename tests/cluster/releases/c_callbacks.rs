//! Callbacks of the C library that take their time, as one does that waits for a window's thread.

#![expect(unsafe_code, reason = "the C library takes raw pointers")]

use std::cell::Cell;
use std::ffi::{CStr, CString, c_void};
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicPtr, Ordering};

use ridgeline_client::Status;
use ridgeline_ffi::{ridgeline_close, ridgeline_open, ridgeline_read, ridgeline_set_secret};

use super::{file, make, small};
use crate::common::{Overlay, noise, text};

extern "C" fn report(user: *mut c_void, _: i32, _: u64, _: u64) -> i32 {
    // SAFETY: `user` is the test's closure, which outlives the call.
    unsafe { (*user.cast::<&dyn Fn()>())() };
    0
}

/// An open client, whose type the library keeps to itself.
struct Opened(AtomicPtr<c_void>);

impl Opened {
    fn new(overlay: &Overlay) -> Self {
        let (config, mut client) = (CString::new(text(overlay.config_path())).unwrap(), null_mut());
        // SAFETY: each pointer is null, a string or room for a pointer.
        let status = unsafe { ridgeline_open(config.as_ptr(), null(), 0, &raw mut client) };
        assert_eq!(status, Status::Ok);
        Self(AtomicPtr::new(client.cast()))
    }

    fn pointer<T>(&self) -> *mut T {
        self.0.load(Ordering::Relaxed).cast()
    }

    fn read(&self, name: &CStr, mut hear: &dyn Fn()) -> (Status, [u8; 4]) {
        let (name, mut bytes, user) = (name.as_ptr(), [0; 4], (&raw mut hear).cast());
        // SAFETY: the client is open, and the buffer has that length.
        let status = unsafe {
            ridgeline_read(
                Some(&*self.pointer()),
                name,
                0,
                bytes.as_mut_ptr(),
                4,
                Some(report),
                user,
            )
        };
        (status, bytes)
    }

    fn set_secret(&self, secret: Option<&CStr>) {
        let secret = secret.map_or(null(), CStr::as_ptr);
        // SAFETY: the client is open, and the secret is null or a string.
        assert_eq!(unsafe { ridgeline_set_secret(Some(&*self.pointer()), secret) }, Status::Ok);
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        // SAFETY: no call is using it.
        unsafe { ridgeline_close(self.pointer()) };
    }
}

#[test]
fn a_callback_that_waits_holds_up_no_other_threads_call() {
    let overlay = small();
    overlay.publish("/studio/news", b"news");
    let client = Opened::new(&overlay);
    let read = |hear: &dyn Fn()| client.read(c"/studio/news", hear);

    // So the first call is still asking for a bulletin, which the second needs too.
    overlay.pause("edge-0").unwrap();
    let (reports, second) = (Cell::new(0), Cell::new(None));
    let first = read(&|| {
        if reports.replace(reports.get() + 1) == 3 {
            overlay.resume("edge-0").unwrap();
            second.set(std::thread::scope(|scope| scope.spawn(|| read(&|| {})).join().ok()));
        }
    });
    assert_eq!([Some(first), second.get()], [Some((Status::Ok, *b"news")); 2]);
}

#[test]
fn a_secret_that_is_forgotten_during_a_read_opens_nothing_afterwards() {
    let overlay = small();
    make(&overlay.path("build"), &[("news", file("news"))]);
    overlay.line("secret new secret").succeeds();
    overlay.line("publish build/news /studio/1/news --secret secret").succeeds();
    let secret = CString::new(std::fs::read(overlay.path("secret")).unwrap()).unwrap();
    let client = Opened::new(&overlay);
    client.set_secret(Some(&secret));

    overlay.pause("edge-0").unwrap();
    let reports = Cell::new(0);
    let first = client.read(c"/studio/1/news", &|| {
        if reports.replace(reports.get() + 1) == 3 {
            client.set_secret(None);
            overlay.resume("edge-0").unwrap();
        }
    });
    assert_eq!(first, (Status::Ok, *b"news"));
    assert_eq!(client.read(c"/studio/1/news", &|| {}).0, Status::Error);
}

extern "C" fn cancel_if(user: *mut c_void, _: i32, _: u64, _: u64) -> i32 {
    // SAFETY: `user` is the test's closure, which outlives the call.
    unsafe { (*user.cast::<&dyn Fn() -> bool>())() }.into()
}

#[test]
fn a_cancel_that_came_too_late_stops_the_update_if_that_starts_again() {
    use ridgeline_durable::file_lease::{self, Barring};

    let overlay = small();
    overlay.release("1", &[("a", file("1")), ("z", file("1"))]);
    overlay.update();
    overlay.release("2", &[("a", file("2")), ("z", super::Thing::File(noise(1, 1 << 20)))]);
    let client = Opened::new(&overlay);
    let name = ridgeline_proof::Hash::of(b"z").to_string();
    let staged = overlay.path(&format!("game/.ridgeline/stage/{name:.32}"));
    // The commit reads a file that has been touched, and waits there for as long as it is leased.
    let leased = std::cell::OnceCell::new();
    let is_cancelled = Cell::new(false);
    let mut hear: &dyn Fn() -> bool = &|| {
        if staged.exists() && !is_cancelled.get() {
            let old = leased.get_or_init(|| {
                let old = std::fs::File::open(overlay.path("game/a")).unwrap();
                old.set_modified(std::time::UNIX_EPOCH).unwrap();
                file_lease::take(&old, Barring::Everyone).unwrap();
                old
            });
            if !file_lease::is_undisturbed(old) {
                std::fs::remove_file(&staged).unwrap();
                is_cancelled.set(true);
                file_lease::release(old);
            }
        }
        is_cancelled.get()
    };
    let folder = CString::new(text(&overlay.path("game"))).unwrap();
    // SAFETY: the client is open, and these are strings and the closure.
    let status = unsafe {
        let session = Some(&*client.pointer());
        ridgeline_ffi::ridgeline_set_rate_limit(session, 300_000);
        let (channel, user) = (c"/studio/stable".as_ptr(), (&raw mut hear).cast());
        ridgeline_ffi::ridgeline_update(session, channel, folder.as_ptr(), Some(cancel_if), user)
    };
    assert!(is_cancelled.get());
    assert_eq!(status, Status::Cancelled);
    overlay.assert_installed("1");
}
