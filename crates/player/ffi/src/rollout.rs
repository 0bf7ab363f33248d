//! The calls for staged rollouts. `include/ridgeline.h` describes each.

use std::ffi::{c_char, c_void};
use std::path::Path;

use ridgeline_install::Install;

use crate::session::Session;
use crate::status::{Caller, Status, guard};
use crate::{Callback, given, listener, null, parse_name, text};

/// Sets the text that gives installs their place in rollouts.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_set_rollout_id(
    client: Option<&Session>,
    id: *const c_char,
) -> Status {
    guard(Caller::on(client), || {
        // SAFETY: the caller passes a string, or NULL.
        let id = if id.is_null() { None } else { Some(unsafe { text(id)? }.to_owned()) };
        client.ok_or_else(null)?.settings.lock().rollout_id = id;
        Ok(())
    })
}

/// Says which release an update would bring.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_release_for(
    client: Option<&Session>,
    channel: *const c_char,
    folder: *const c_char,
    release: *mut u8,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        let release = given(release)?;
        // SAFETY: the caller passes a string.
        let channel = unsafe { parse_name(channel)? };
        // SAFETY: as above.
        let folder = Path::new(unsafe { text(folder)? });
        let ask = async |install: Install| install.release_for(&channel).await;
        let name = client.ok_or_else(null)?.on_install(folder, listener(progress, user), ask)?;
        let name = format!("{name}\0");
        // SAFETY: the caller passes room for the longest name and a zero byte.
        unsafe { release.copy_from_nonoverlapping(name.as_ptr(), name.len()) };
        Ok(())
    })
}
