//! One request: who may make it, its body, and its answer.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::{Method, Request, Response, StatusCode, header};
use percent_encoding::percent_decode_str;
use ridgeline_durable::blocking;
use ridgeline_proof::Name;
use ridgeline_publisher::{Error, KeySearch, Opened, Published};
use ridgeline_registry_client::Refusal;
use ridgeline_release::STATE_FOLDER;
use ridgeline_ticket::upload::{self, Denied};
use serde_json::json;
use tokio::time::{Duration, Instant, timeout_at};

use crate::limits::{BODY_BYTES_PER_SECOND_MIN, BODY_STALL_MAX};
use crate::shares::Share;
use crate::{Connection, Gateway};

struct Failure(StatusCode, String);

fn failure(status: StatusCode, why: impl Display) -> Failure {
    Failure(status, why.to_string())
}

fn over_its_share() -> Failure {
    failure(StatusCode::SERVICE_UNAVAILABLE, "this token has too many uploads under way")
}

/// Adds the free bytes of the file's disk.
fn with_room(file: File) -> io::Result<(File, u64)> {
    let disk = rustix::fs::fstatvfs(&file)?;
    // A file system with no limit reports no blocks at all.
    Ok((
        file,
        if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) },
    ))
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match (&error, error.refusal()) {
            _ if error.is_temporary() => StatusCode::SERVICE_UNAVAILABLE,
            (Error::NoMajority { .. }, _)
            | (_, Some(Refusal::OverQuota { .. } | Refusal::HistoryFull { .. })) => {
                StatusCode::INSUFFICIENT_STORAGE
            }
            (Error::PrivateKey(_) | Error::HexDigits(_), _) => StatusCode::UNPROCESSABLE_ENTITY,
            (Error::TooLarge { .. }, _) => StatusCode::PAYLOAD_TOO_LARGE,
            (_, Some(_)) => StatusCode::CONFLICT,
            (_, None) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        failure(status, error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        failure(
            StatusCode::SERVICE_UNAVAILABLE,
            format_args!("cannot write a temporary file: {error}"),
        )
    }
}

impl Gateway {
    pub(crate) async fn answer(
        &self,
        request: Request<Incoming>,
        connection: &Connection,
    ) -> Response<Full<Bytes>> {
        let (status, body) = match self.put(request, connection).await {
            Ok(Published { bindings, new_names, .. }) => {
                let file = &bindings[0];
                let status = if new_names == 0 { StatusCode::OK } else { StatusCode::CREATED };
                (status, json!({"name": file.name, "bytes": file.length, "digest": file.digest}))
            }
            Err(Failure(status, why)) => {
                if status.is_server_error() {
                    tracing::warn!("an upload failed: {why}");
                }
                (status, json!({"error": why}))
            }
        };
        let response =
            Response::builder().status(status).header(header::CONTENT_TYPE, "application/json");
        let response = match status {
            StatusCode::UNAUTHORIZED => response.header(header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::METHOD_NOT_ALLOWED => response.header(header::ALLOW, "PUT"),
            StatusCode::SERVICE_UNAVAILABLE => response.header(header::RETRY_AFTER, "5"),
            _ => response,
        };
        response.body(format!("{body}\n").into()).expect("the headers are constants")
    }

    async fn put(
        &self,
        request: Request<Incoming>,
        connection: &Connection,
    ) -> Result<Published, Failure> {
        let (name, token) = self.admit(&request)?;
        let mut share = connection.shares.begin(token).ok_or_else(over_its_share)?;
        let _busy = connection.busy.lock().await;
        let file = self.receive(request.into_body(), &mut share).await?;
        let file = Opened::unlinked(file, name.as_str())?;
        let publisher = self.publisher.clone();
        let item = blocking(move || publisher.check(name, file, &KeySearch::default())).await?;
        Ok(self.publisher.publish(vec![item]).await?)
    }

    /// Gives the name to publish, and the token. No byte of the body is read before this.
    fn admit<'a>(&self, request: &'a Request<Incoming>) -> Result<(Name, &'a str), Failure> {
        if request.method() != Method::PUT {
            return Err(failure(StatusCode::METHOD_NOT_ALLOWED, "only PUT is taken"));
        }
        let path = percent_decode_str(request.uri().path()).decode_utf8();
        let path = path.map_err(|why| failure(StatusCode::BAD_REQUEST, why))?;
        let name: Name = path.parse().map_err(|why| failure(StatusCode::BAD_REQUEST, why))?;

        let headers = request.headers();
        let credentials = headers
            .get(header::AUTHORIZATION)
            .and_then(|value| value.to_str().ok()?.split_once(' '));
        let Some((_, token)) =
            credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        else {
            return Err(failure(
                StatusCode::UNAUTHORIZED,
                "send the header Authorization: Bearer TOKEN",
            ));
        };
        upload::check(token.as_bytes(), &self.keys.borrow(), &name, ridgeline_ticket::unix_time())
            .map_err(|why| match why {
                Denied::OtherFolder => failure(StatusCode::FORBIDDEN, why),
                _ => failure(StatusCode::UNAUTHORIZED, why),
            })?;
        if !name.is_under(&self.folder) || name.as_str().split('/').any(|part| part == STATE_FOLDER)
        {
            let why = format!(
                "this gateway takes only names under {}, and none in a {STATE_FOLDER}",
                self.folder
            );
            return Err(failure(StatusCode::FORBIDDEN, why));
        }

        // Each of these would bind the name, for good, to other bytes than the client means.
        if !headers.contains_key(header::CONTENT_LENGTH)
            && !headers.contains_key(header::TRANSFER_ENCODING)
        {
            return Err(failure(
                StatusCode::LENGTH_REQUIRED,
                "send a Content-Length, or a chunked body",
            ));
        }
        let is_not = |header, plain: &str| {
            headers
                .get_all(header)
                .iter()
                .any(|value| !value.as_bytes().eq_ignore_ascii_case(plain.as_bytes()))
        };
        if headers.contains_key(header::CONTENT_RANGE)
            || is_not(header::CONTENT_ENCODING, "identity")
            || is_not(header::TRANSFER_ENCODING, "chunked")
        {
            return Err(failure(
                StatusCode::BAD_REQUEST,
                "send the whole file as it is, with no range or encoding",
            ));
        }
        if headers.contains_key(header::IF_MATCH) {
            let why = "a name is never replaced, so send no If-Match";
            return Err(failure(StatusCode::PRECONDITION_FAILED, why));
        }
        Ok((name, token.trim_ascii()))
    }

    /// Gives a file with the whole body. It has no name, so a gateway that is killed leaves nothing.
    async fn receive(&self, mut body: Incoming, share: &mut Share<'_>) -> Result<File, Failure> {
        let (mut file, mut room) = blocking(|| tempfile::tempfile().and_then(with_room)).await?;
        let mut length = 0;
        let began = Instant::now();
        loop {
            if body.size_hint().lower().saturating_add(length) > self.bytes_max {
                let why = format!("this gateway takes at most {} bytes", self.bytes_max);
                return Err(failure(StatusCode::PAYLOAD_TOO_LARGE, why));
            }
            let due = began + Duration::from_secs(length / BODY_BYTES_PER_SECOND_MIN);
            let frame = timeout_at(due.min(Instant::now()) + BODY_STALL_MAX, body.frame()).await;
            let frame = frame
                .map_err(|_| failure(StatusCode::REQUEST_TIMEOUT, "the body came too slowly"))?;
            let Some(frame) = frame else { return Ok(file) };
            let frame = frame.map_err(|why| failure(StatusCode::BAD_REQUEST, why))?;
            let Ok(bytes) = frame.into_data() else { continue };
            length += bytes.len() as u64;
            if !share.grow(bytes.len() as u64, room) {
                return Err(over_its_share());
            }
            (file, room) =
                blocking(move || file.write_all(&bytes).and_then(|()| with_room(file))).await?;
        }
    }
}
