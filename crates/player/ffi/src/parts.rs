//! The calls for a release's optional parts. `include/ridgeline.h` describes each.

use std::ffi::{CString, c_char, c_void};
use std::mem::MaybeUninit;
use std::path::Path;

use ridgeline_client::Label;
use ridgeline_install::{Install, PartInfo};

use crate::session::Session;
use crate::status::{Caller, Failure, Status, guard};
use crate::{Callback, listener, null, parse_name, text};

/// `ridgeline_part_visitor`.
type Visitor = Option<extern "C" fn(*mut c_void, *const c_char, u64, u32)>;

/// The values of `ridgeline_extent`.
const ALL_PARTS: i32 = 0;
const FIRST_PARTS: i32 = 1;
const COMPLETE: i32 = 2;
const SIZE_ONLY: i32 = 3;
const PRELOAD_ONLY: i32 = 4;

/// Lists the parts of the release that an update would bring.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_parts(
    client: Option<&Session>,
    channel: *const c_char,
    folder: *const c_char,
    visit: Visitor,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        let visit = visit.ok_or_else(null)?;
        // SAFETY: the caller passes a string.
        let channel = unsafe { parse_name(channel)? };
        // SAFETY: as above.
        let folder = Path::new(unsafe { text(folder)? });
        let list = async |install: Install| install.parts(&channel).await;
        for info in
            client.ok_or_else(null)?.on_install(folder, listener(progress, user), list)?.parts
        {
            let name = CString::new(info.part.name.as_str()).expect("a label has no zero byte");
            visit(user, name.as_ptr(), info.bytes, flags(&info));
        }
        Ok(())
    })
}

/// In the order of the header's `RIDGELINE_PART_` bits.
fn flags(info: &PartInfo) -> u32 {
    let bits =
        [info.part.default, info.part.required, info.part.later, info.chosen, info.installed];
    (0..).zip(bits).map(|(place, is_set)| u32::from(is_set) << place).sum()
}

/// An update with a choice of parts.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ridgeline_update_parts(
    client: Option<&Session>,
    channel: *const c_char,
    folder: *const c_char,
    with: *const c_char,
    without: *const c_char,
    extent: i32,
    bytes: Option<&mut MaybeUninit<u64>>,
    progress: Callback,
    user: *mut c_void,
) -> Status {
    guard(Caller::of(client, user), || {
        // SAFETY: the caller passes a string.
        let channel = unsafe { parse_name(channel)? };
        // SAFETY: as above.
        let folder = Path::new(unsafe { text(folder)? });
        // SAFETY: the caller passes a string, or NULL.
        let with = unsafe { labels(with)? };
        // SAFETY: as above.
        let without = unsafe { labels(without)? };
        if let Some(part) = with.iter().find(|part| without.contains(part)) {
            return Err(Failure::new(Status::BadArgument, format!("{part} is in both lists")));
        }
        if !(ALL_PARTS..=PRELOAD_ONLY).contains(&extent) {
            return Err(Failure::new(Status::BadArgument, "there is no such extent"));
        }
        let update = async |mut install: Install| {
            for part in with.iter().chain(&without) {
                install = install.with_part(part.clone(), with.contains(part));
            }
            match extent {
                COMPLETE => install.complete().await,
                SIZE_ONLY => install.dry_run(&channel).await,
                PRELOAD_ONLY => install.preload(&channel).await,
                _ => install.first_parts_only(extent == FIRST_PARTS).update(&channel).await,
            }
        };
        let outcome =
            client.ok_or_else(null)?.on_install(folder, listener(progress, user), update)?;
        if let Some(bytes) = bytes {
            bytes.write(outcome.bytes_to_download);
        }
        Ok(())
    })
}

/// `list` must be null, or as for [`text`].
unsafe fn labels(list: *const c_char) -> Result<Vec<Label>, Failure> {
    // SAFETY: as above.
    let list = if list.is_null() { "" } else { unsafe { text(list)? } };
    let names = list.split(',').map(str::trim).filter(|name| !name.is_empty());
    names.map(|name| name.parse().map_err(|why| Failure::new(Status::BadArgument, why))).collect()
}
