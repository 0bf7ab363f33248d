//! Callbacks of the C library that take their time, as one does that waits for a window's thread.

#![expect(unsafe_code, reason = "the C library takes raw pointers")]

use std::cell::Cell;
use std::ffi::{CString, c_void};
use std::ptr::{null, null_mut};

use ridgeline_client::Status;
use ridgeline_ffi::{ridgeline_close, ridgeline_open, ridgeline_read};

use super::small;
use crate::common::text;

extern "C" fn report(user: *mut c_void, _: i32, _: u64, _: u64) -> i32 {
    // SAFETY: `user` is the test's closure, which outlives the call.
    unsafe { (*user.cast::<&dyn Fn()>())() };
    0
}

#[test]
fn a_callback_that_waits_holds_up_no_other_threads_call() {
    let (overlay, mut opened) = (small(), null_mut());
    overlay.publish("/studio/news", b"news");
    let config = CString::new(text(overlay.config_path())).unwrap();
    // SAFETY: each pointer is null, a string or room for a pointer, and the client is open.
    let client = unsafe {
        assert_eq!(ridgeline_open(config.as_ptr(), null(), 0, &raw mut opened), Status::Ok);
        opened.as_ref()
    };
    let read = |mut hear: &dyn Fn()| {
        let (name, mut bytes, user) = (c"/studio/news".as_ptr(), [0; 4], (&raw mut hear).cast());
        // SAFETY: the client is open, and the buffer has that length.
        let status =
            unsafe { ridgeline_read(client, name, 0, bytes.as_mut_ptr(), 4, Some(report), user) };
        (status, bytes)
    };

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
    // SAFETY: no call is using it.
    unsafe { ridgeline_close(opened) };
}
