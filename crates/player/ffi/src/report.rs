//! The call for a download's report. `include/ridgeline.h` describes it.

use std::ffi::{CString, c_char, c_void};
use std::time::Duration;

use crate::session::Session;
use crate::status::{Caller, Status, guard};
use crate::{given, null};

/// `ridgeline_report`.
#[repr(C)]
pub struct Report {
    wire_bytes: u64,
    first_byte_us: u64,
    stalls: u64,
    stalled_us: u64,
    network_us: u64,
    disk_us: u64,
}

/// `ridgeline_edge_visitor`.
type Visitor = Option<
    extern "C" fn(user: *mut c_void, id: *const c_char, transport: *const c_char, bytes: u64),
>;

/// Says how the calls since the last report went.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_take_report(
    client: Option<&Session>,
    report: *mut Report,
    visit: Visitor,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        let place = given(report)?;
        let taken = client.ok_or_else(null)?.client.take_report();
        let micros = |time: Duration| time.as_micros() as u64;
        let report = Report {
            wire_bytes: taken.wire_bytes,
            first_byte_us: taken.first_byte.map_or(0, micros),
            stalls: taken.stalls.into(),
            stalled_us: micros(taken.stalled),
            network_us: micros(taken.network_time),
            disk_us: micros(taken.disk_time),
        };
        // SAFETY: the caller passes room for a report.
        unsafe { place.write(report) };
        if let Some(visit) = visit {
            for edge in taken.edges {
                let id = CString::new(edge.id).unwrap_or_default();
                let transport = CString::new(edge.transport).unwrap_or_default();
                visit(user, id.as_ptr(), transport.as_ptr(), edge.bytes);
            }
        }
        Ok(())
    })
}
