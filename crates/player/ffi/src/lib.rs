//! The player's library behind a C ABI. `include/ridgeline.h` documents each call, and is the
//! contract that makes it safe.
//!
//! It owns a small runtime for each client. It trusts its caller's pointers as far as the header
//! says, and checks them for null. No panic crosses the boundary.
//!
//! This file only turns pointers into references. `session` does the work in safe code.

#![expect(unsafe_code, reason = "C callers pass raw pointers")]
#![expect(clippy::missing_safety_doc, reason = "the header states what each call requires")]

mod parts;
mod report;
mod rollout;
mod session;
mod status;

use std::ffi::{CStr, c_char, c_void};
use std::path::Path;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::time::Duration;

use ridgeline_client::Name;
use ridgeline_install::{Address, Finder, Progress};

use crate::session::{Action, Listener, Session, Target};
use crate::status::{Caller, Failure, Status, guard};

/// `ridgeline_progress`. It is safe to call because the caller of each entry point vouches for it.
type Callback = Option<extern "C" fn(user: *mut c_void, step: i32, done: u64, total: u64) -> i32>;

/// `ridgeline_info`.
#[repr(C)]
pub struct Info {
    length: u64,
    digest: [u8; 32],
    is_release: i32,
}

/// `RIDGELINE_ABI_VERSION`.
#[unsafe(no_mangle)]
pub extern "C" fn ridgeline_abi_version() -> u32 {
    1
}

/// Why this thread's last call failed.
#[unsafe(no_mangle)]
pub extern "C" fn ridgeline_last_error() -> *const c_char {
    status::last_error()
}

/// Why the latest failed call with this `client` and `user` failed, on whichever thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_error(
    client: Option<&Session>,
    user: *const c_void,
    text: *mut c_char,
    capacity: usize,
) -> usize {
    let whole = Caller::of(client, user).error();
    if let Some(room) = capacity.checked_sub(1).filter(|_| !text.is_null()) {
        let length = whole.floor_char_boundary(room);
        // SAFETY: the caller passes room for `capacity` bytes.
        unsafe {
            text.copy_from_nonoverlapping(whole.as_ptr().cast(), length);
            text.add(length).write(0);
        }
    }
    whole.len()
}

/// Makes a client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_open(
    config_path: *const c_char,
    ticket: *const c_char,
    timeout_ms: u32,
    client: *mut *mut Session,
) -> Status {
    guard(Caller::NONE, || {
        let (client, ticket) =
            (given(client)?, if ticket.is_null() { c"".as_ptr() } else { ticket });
        // SAFETY: the caller passes strings.
        let (path, ticket) = unsafe { (text(config_path)?, text(ticket)?) };
        let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into()));
        let session = Box::new(Session::open(Path::new(path), ticket, timeout)?);
        // SAFETY: the caller passes room for a pointer.
        unsafe { client.write(Box::into_raw(session)) };
        Ok(())
    })
}

/// Frees a client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_close(client: *mut Session) {
    guard(Caller::NONE, || {
        if !client.is_null() {
            // SAFETY: it came from `ridgeline_open`, and no call is using it.
            let session = unsafe { Box::from_raw(client) };
            Caller::on(Some(&*session)).close();
        }
        Ok(())
    });
}

/// Sets or forgets the secret.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_set_secret(
    client: Option<&Session>,
    secret: *const c_char,
) -> Status {
    guard(Caller::on(client), || {
        // SAFETY: the caller passes a string.
        let text = (!secret.is_null()).then(|| unsafe { text(secret) }).transpose()?;
        let secret = text
            .map(str::parse)
            .transpose()
            .map_err(|why| Failure::new(Status::BadArgument, why))?;
        let session = client.ok_or_else(null)?;
        session.settings.lock().finder = Finder::new(session.client.clone(), secret);
        Ok(())
    })
}

/// Adds to the secrets.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_add_secret(
    client: Option<&Session>,
    secret: *const c_char,
) -> Status {
    guard(Caller::on(client), || {
        // SAFETY: the caller passes a string.
        let secret = unsafe { text(secret)? }.parse();
        let secret = secret.map_err(|why| Failure::new(Status::BadArgument, why))?;
        let finder = &mut client.ok_or_else(null)?.settings.lock().finder;
        *finder = finder.clone().with_secrets([secret]);
        Ok(())
    })
}

/// Says whether later updates give way to a running game.
#[unsafe(no_mangle)]
pub extern "C" fn ridgeline_set_background(client: Option<&Session>, is_on: i32) -> Status {
    guard(Caller::on(client), || {
        client.ok_or_else(null)?.settings.lock().is_background = is_on != 0;
        Ok(())
    })
}

/// Replaces the ticket, also for calls that are running.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_set_ticket(
    client: Option<&Session>,
    ticket: *const c_char,
) -> Status {
    guard(Caller::on(client), || {
        // SAFETY: the caller passes a string, or NULL.
        let ticket = if ticket.is_null() { "" } else { unsafe { text(ticket)? } };
        Ok(client.ok_or_else(null)?.client.set_ticket(ticket.as_bytes())?)
    })
}

/// Says which region's edges to try first.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_set_region(
    client: Option<&Session>,
    region: *const c_char,
) -> Status {
    guard(Caller::on(client), || {
        let bad = |why: String| Failure::new(Status::BadArgument, why);
        // SAFETY: the caller passes a string.
        let region = unsafe { text(region)? }.parse().map_err(|why| bad(format!("{why}")))?;
        client.ok_or_else(null)?.client.set_region(&region).map_err(|why| bad(why.to_string()))
    })
}

/// Sets or lifts the rate limit.
#[unsafe(no_mangle)]
pub extern "C" fn ridgeline_set_rate_limit(
    client: Option<&Session>,
    bytes_per_second: u64,
) -> Status {
    guard(Caller::on(client), || {
        client.ok_or_else(null)?.settings.lock().rate_limit.set(bytes_per_second);
        Ok(())
    })
}

/// Says whether a first update takes the matching files of its folder as shipped.
#[unsafe(no_mangle)]
pub extern "C" fn ridgeline_set_adopting(client: Option<&Session>, is_on: i32) -> Status {
    guard(Caller::on(client), || {
        client.ok_or_else(null)?.settings.lock().adopting = is_on != 0;
        Ok(())
    })
}

/// Allows or forbids replacing one game with another.
#[unsafe(no_mangle)]
pub extern "C" fn ridgeline_set_replacing(client: Option<&Session>, allowed: i32) -> Status {
    guard(Caller::on(client), || {
        client.ok_or_else(null)?.settings.lock().replacing = allowed != 0;
        Ok(())
    })
}

/// Names a path that may be updated while it runs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_add_launcher(
    client: Option<&Session>,
    path: *const c_char,
) -> Status {
    guard(Caller::on(client), || {
        // SAFETY: the caller passes a string.
        let path = unsafe { text(path)? };
        client.ok_or_else(null)?.settings.lock().launcher.push(path.into());
        Ok(())
    })
}

/// Says what a name stands for.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_stat(
    client: Option<&Session>,
    name: *const c_char,
    info: *mut Info,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    // SAFETY: the caller passes a string, and room for an `Info`.
    guard(Caller::of(client, user), || unsafe {
        stat(client, by_name(name)?, info, listener(progress, user))
    })
}

/// Says what a path in a release stands for.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_stat_in(
    client: Option<&Session>,
    release: *const c_char,
    file: *const c_char,
    info: *mut Info,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    // SAFETY: the caller passes strings, and room for an `Info`.
    guard(Caller::of(client, user), || unsafe {
        stat(client, by_path(release, file)?, info, listener(progress, user))
    })
}

/// Reads a channel.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_channel(
    client: Option<&Session>,
    channel: *const c_char,
    release: *mut u8,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        // SAFETY: the caller passes a string.
        let (channel, release) = (unsafe { parse_name(channel)? }, given(release)?);
        let found = client.ok_or_else(null)?.channel(&channel, listener(progress, user))?;
        let found = format!("{found}\0");
        // SAFETY: the caller passes room for the longest name and a zero byte.
        unsafe { release.copy_from_nonoverlapping(found.as_ptr(), found.len()) };
        Ok(())
    })
}

/// Reads a range into memory.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_read(
    client: Option<&Session>,
    name: *const c_char,
    offset: u64,
    buffer: *mut u8,
    length: usize,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    let listener = listener(progress, user);
    // SAFETY: the caller passes a string, and room for `length` bytes.
    guard(Caller::of(client, user), || unsafe {
        read(client, by_name(name)?, offset, buffer, length, listener)
    })
}

/// Reads a range of a release's file into memory.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_read_in(
    client: Option<&Session>,
    release: *const c_char,
    file: *const c_char,
    offset: u64,
    buffer: *mut u8,
    length: usize,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    let listener = listener(progress, user);
    // SAFETY: the caller passes strings, and room for `length` bytes.
    guard(Caller::of(client, user), || unsafe {
        read(client, by_path(release, file)?, offset, buffer, length, listener)
    })
}

/// Stores a file or a release.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_get(
    client: Option<&Session>,
    name: *const c_char,
    path: *const c_char,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        // SAFETY: the caller passes strings.
        let (target, path) = unsafe { (by_name(name)?, text(path)?) };
        client.ok_or_else(null)?.get(&target, Path::new(path), listener(progress, user))
    })
}

/// Stores a file of a release.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_get_in(
    client: Option<&Session>,
    release: *const c_char,
    file: *const c_char,
    path: *const c_char,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        // SAFETY: the caller passes strings.
        let (target, path) = unsafe { (by_path(release, file)?, text(path)?) };
        client.ok_or_else(null)?.get(&target, Path::new(path), listener(progress, user))
    })
}

/// Brings a folder to a channel's release.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_update(
    client: Option<&Session>,
    channel: *const c_char,
    folder: *const c_char,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        // SAFETY: the caller passes strings.
        unsafe { follow(client, Action::Update, [channel, folder], listener(progress, user)) }
            .map(drop)
    })
}

/// Says how much an update would download.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_update_size(
    client: Option<&Session>,
    channel: *const c_char,
    folder: *const c_char,
    bytes: *mut u64,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        let (bytes, listener) = (given(bytes)?, listener(progress, user));
        // SAFETY: the caller passes strings.
        let size = unsafe { follow(client, Action::DryRun, [channel, folder], listener)? };
        // SAFETY: the caller passes room for a number.
        unsafe { bytes.write(size) };
        Ok(())
    })
}

/// Downloads an update without applying it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_preload(
    client: Option<&Session>,
    channel: *const c_char,
    folder: *const c_char,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        // SAFETY: the caller passes strings.
        unsafe { follow(client, Action::Preload, [channel, folder], listener(progress, user)) }
            .map(drop)
    })
}

/// Repairs an install.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_repair(
    client: Option<&Session>,
    folder: *const c_char,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        // SAFETY: the caller passes a string.
        let folder = unsafe { text(folder)? };
        client.ok_or_else(null)?.repair(Path::new(folder), listener(progress, user))
    })
}

/// `info` must be null, or room for an [`Info`].
unsafe fn stat(
    client: Option<&Session>,
    target: Target,
    info: *mut Info,
    listener: impl Listener,
) -> Result<(), Failure> {
    let info = given(info)?;
    let found = client.ok_or_else(null)?.stat(&target, listener)?;
    // SAFETY: as above, and `given` refuses null.
    unsafe { info.write(found) };
    Ok(())
}

/// `buffer` must be null, or room for `length` bytes.
unsafe fn read(
    client: Option<&Session>,
    target: Target,
    offset: u64,
    buffer: *mut u8,
    length: usize,
    listener: impl Listener,
) -> Result<(), Failure> {
    // Another thread fills it.
    let buffer = AtomicPtr::new(if length == 0 { buffer } else { given(buffer)? });
    let store = |at: usize, bytes: &[u8]| {
        assert!(at + bytes.len() <= length);
        let buffer = buffer.load(Ordering::Relaxed);
        // SAFETY: as above, and `given` refuses null.
        unsafe { buffer.add(at).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    };
    let range = offset..offset.saturating_add(length as u64);
    client.ok_or_else(null)?.read(&target, range, store, listener)
}

/// As for [`text`].
unsafe fn by_name(name: *const c_char) -> Result<Target, Failure> {
    // SAFETY: as above.
    Ok(Target::Name(unsafe { parse_name(name)? }))
}

/// The two pointers are as for [`text`].
unsafe fn by_path(release: *const c_char, file: *const c_char) -> Result<Target, Failure> {
    // SAFETY: as above.
    Ok(Target::Address(unsafe { Address::new(parse_name(release)?, text(file)?) }))
}

/// Says what a folder holds.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_installed(
    folder: *const c_char,
    release: *mut u8,
    is_half_done: *mut i32,
) -> Status {
    guard(Caller::NONE, || {
        let release = given(release)?;
        let is_half_done = given(is_half_done)?;
        // SAFETY: the caller passes a string.
        let installed = ridgeline_install::installed(Path::new(unsafe { text(folder)? }))?;
        let name = format!("{}\0", installed.release);
        // SAFETY: the caller passes room for the longest name and a zero byte, and for a number.
        unsafe {
            release.copy_from_nonoverlapping(name.as_ptr(), name.len());
            is_half_done.write(installed.is_half_done.into());
        }
        Ok(())
    })
}

/// Makes replaced files again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_restore(
    client: Option<&Session>,
    folder: *const c_char,
    path: *const c_char,
) -> Status {
    guard(Caller::on(client), || {
        // SAFETY: the caller passes strings.
        let (folder, path) =
            unsafe { (text(folder)?, if path.is_null() { None } else { Some(text(path)?) }) };
        client.ok_or_else(null)?.restore(Path::new(folder), path)
    })
}

/// The two pointers are as for [`text`].
unsafe fn follow(
    client: Option<&Session>,
    action: Action,
    [channel, folder]: [*const c_char; 2],
    listener: impl Listener,
) -> Result<u64, Failure> {
    // SAFETY: as above.
    let (channel, folder) = unsafe { (parse_name(channel)?, text(folder)?) };
    client.ok_or_else(null)?.follow(action, &channel, Path::new(folder), listener)
}

fn listener(callback: Callback, user: *mut c_void) -> impl Fn(Progress) -> bool {
    move |now| callback.is_none_or(|call| call(user, now.step as i32, now.done, now.total) == 0)
}

fn null() -> Failure {
    Failure::new(Status::BadArgument, "a required pointer is null")
}

fn given<T>(pointer: *mut T) -> Result<*mut T, Failure> {
    if pointer.is_null() { Err(null()) } else { Ok(pointer) }
}

/// `pointer` must be null, or a string that ends in a zero byte and outlives the call.
unsafe fn text<'a>(pointer: *const c_char) -> Result<&'a str, Failure> {
    // SAFETY: as above, and `given` refuses null.
    let text = unsafe { CStr::from_ptr(given(pointer.cast_mut())?) };
    text.to_str().map_err(|_| Failure::new(Status::BadArgument, "a string is not UTF-8"))
}

/// As for [`text`].
unsafe fn parse_name(pointer: *const c_char) -> Result<Name, Failure> {
    // SAFETY: as above.
    unsafe { text(pointer)? }.parse().map_err(|why| Failure::new(Status::BadArgument, why))
}

#[cfg(test)]
mod tests {
    use std::ptr::{null, null_mut};

    use ridgeline_install::Step;

    use super::*;

    #[test]
    fn bad_arguments_are_refused_with_a_reason() {
        for (name, reason) in [
            (null(), "a required pointer is null"),
            (c"/studio/\xff".as_ptr(), "a string is not UTF-8"),
            (c"patch".as_ptr(), "a name looks like /publisher/path"),
            (c"/studio/patch".as_ptr(), "a required pointer is null"),
        ] {
            // SAFETY: each pointer is null or a string.
            let (status, error) = unsafe {
                let status = ridgeline_get(None, name, c"out".as_ptr(), None, null_mut());
                (status, CStr::from_ptr(ridgeline_last_error()).to_str().unwrap())
            };
            assert_eq!((status, error), (Status::BadArgument, reason));
        }
    }

    #[test]
    fn each_callers_error_can_be_read_on_another_thread() {
        let user = std::ptr::without_provenance_mut;
        for (number, name) in [(1, c"patch"), (2, c"/studio/patch")] {
            // SAFETY: each pointer is null or a string, but for one that is never followed.
            let call = move || unsafe {
                ridgeline_get(None, name.as_ptr(), c"out".as_ptr(), None, user(number))
            };
            assert_eq!(std::thread::spawn(call).join().unwrap(), Status::BadArgument);
        }
        let error = |number, capacity| {
            let mut text = [1_u8; 64];
            // SAFETY: there is room for `capacity` bytes.
            let length =
                unsafe { ridgeline_error(None, user(number), text.as_mut_ptr().cast(), capacity) };
            (CStr::from_bytes_until_nul(&text).unwrap().to_str().unwrap().to_owned(), length)
        };
        assert_eq!(error(1, 64), ("a name looks like /publisher/path".into(), 33));
        assert_eq!(error(2, 11), ("a required".into(), 26));
        assert_eq!(error(3, 64), (String::new(), 0));
    }

    #[test]
    fn the_headers_numbers_are_ours() {
        let header = include_str!("../include/ridgeline.h");
        let steps = [Step::Scanning, Step::Copying, Step::Downloading, Step::Checking];
        let lines =
            steps.map(|step| format!("RIDGELINE_{step:?} = {}", step as i32).to_uppercase());
        assert!(lines.iter().all(|line| header.contains(line)), "{lines:?}");
        let longest = format!("/s/{}", "n".repeat(1021));
        assert!(header.contains("NAME_CAPACITY 1025") && longest.parse::<Name>().is_ok());
        assert!(format!("{longest}n").parse::<Name>().is_err());
    }
}
