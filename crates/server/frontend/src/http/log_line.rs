//! A response's line in the access log, which is written when the response ends.

use std::rc::Rc;
use std::time::Duration;

use hyper::body::Body as _;
use hyper::{Request, StatusCode};
use ridgeline_proof::Time;

use super::routes::Response;
use crate::access_log::{Access, PATH_BYTES_MAX};
use crate::connection::Connection;

pub(super) struct LogLine {
    connection: Rc<Connection>,
    method: String,
    /// Without the query, which may hold a ticket.
    path: String,
    status: StatusCode,
    length: u64,
    came: Time,
    first_byte: Duration,
}

impl LogLine {
    /// `None` if the node keeps no access log.
    pub fn begin<B>(
        connection: &Rc<Connection>,
        came: Time,
        request: &Request<B>,
        response: &Response,
    ) -> Option<Self> {
        connection.shared().access_log.as_ref()?;
        let cut = |text: &str| text[..text.floor_char_boundary(PATH_BYTES_MAX)].to_owned();
        Some(Self {
            connection: connection.clone(),
            method: cut(request.method().as_str()),
            path: cut(request.uri().path()),
            status: response.status(),
            length: response.body().size_hint().lower(),
            came,
            first_byte: Time::now() - came,
        })
    }

    /// `unsent` bytes of the body were never handed to the connection.
    pub fn write(self, unsent: u64) {
        let Self { connection, method, path, status, length, came, first_byte } = self;
        let milliseconds = |time: Duration| time.as_micros() as f64 / 1e3;
        let access = Access::Http {
            method,
            path,
            status: status.as_u16(),
            length,
            sent: length - unsent,
            first_byte_ms: milliseconds(first_byte),
            duration_ms: milliseconds(Time::now() - came),
        };
        if let Some(log) = &connection.shared().access_log {
            log.note(connection.peer, access);
        }
    }
}
