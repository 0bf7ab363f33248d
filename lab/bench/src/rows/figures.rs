//! The figures that rows are judged by, and where each is in the reports of a row's commands.

use serde_json::Value;

/// A number that is worked out from reports.
#[derive(Clone, Copy, Debug)]
pub(super) struct Figure {
    pub name: &'static str,
    pub read: fn(&[Value]) -> f64,
}

const fn figure(name: &'static str, read: fn(&[Value]) -> f64) -> Figure {
    Figure { name, read }
}

/// What is missing is not a number.
fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(f64::NAN)
}

fn quiet(reports: &[Value], field: &str) -> f64 {
    number(&reports[0]["quiet"][field])
}

fn flooded(reports: &[Value], field: &str) -> f64 {
    number(&reports[0]["flooded"][field])
}

/// Of the first run of one of the servers that `lab peers` measured.
fn peer(report: &Value, server: usize, field: &str) -> f64 {
    number(&report["rows"][server]["runs"][0][field])
}

const GOODPUT: &str = "megabytes_per_second";
const DISK: &str = "disk_megabytes_per_second";
const COST: &str = "cpu_seconds_per_gb";
const FIRST_BYTE: &str = "first_byte_p99_ms";
const MB_PER_GBIT: f64 = 125.0;

pub(super) const PEACE_GBIT: Figure =
    figure("Gbit/s in peace", |reports| quiet(reports, GOODPUT) / MB_PER_GBIT);
pub(super) const PEACE_LINES: Figure =
    figure("% of lines in peace", |reports| quiet(reports, "line_percent"));
pub(super) const PEACE_FAILED: Figure =
    figure("failed in peace", |reports| quiet(reports, "failed"));
pub(super) const PEACE_FIRST_BYTE: Figure =
    figure("first byte p99 s", |reports| quiet(reports, FIRST_BYTE) / 1e3);
pub(super) const PEACE_COST: Figure = figure("s/GB", |reports| quiet(reports, COST));

pub(super) const FLOOD_GBIT: Figure =
    figure("Gbit/s flooded", |reports| flooded(reports, GOODPUT) / MB_PER_GBIT);
pub(super) const FLOOD_LINES: Figure =
    figure("% of lines flooded", |reports| flooded(reports, "line_percent"));
pub(super) const FLOOD_FAILED: Figure =
    figure("failed flooded", |reports| flooded(reports, "failed"));
pub(super) const FLOOD_FIRST_BYTE: Figure =
    figure("first byte p99 s flooded", |reports| flooded(reports, FIRST_BYTE) / 1e3);
pub(super) const KEPT: Figure =
    figure("% kept", |reports| 100.0 * flooded(reports, GOODPUT) / quiet(reports, GOODPUT));
/// What is kept by the flooded edge together with seven that are in peace.
pub(super) const REGION_KEPT: Figure =
    figure("% kept by eight", |reports| (700.0 + (KEPT.read)(reports)) / 8.0);
pub(super) const FIRST_BYTE_GROWTH: Figure = figure("first byte p99 times", |reports| {
    flooded(reports, FIRST_BYTE) / quiet(reports, FIRST_BYTE)
});
pub(super) const FETCHED: Figure = figure("% fetched", |reports| quiet(reports, "fetched_percent"));

/// What the edge read from its disk, against what players got.
pub(super) const READ: Figure =
    figure("% read from disk", |reports| 100.0 * quiet(reports, DISK) / quiet(reports, GOODPUT));

/// The worker's own time, without that of the cores that receive for it.
pub(super) const WORKER_COST: Figure =
    figure("worker s/GB", |reports| 1e3 * quiet(reports, "server_cores") / quiet(reports, GOODPUT));

/// Bytes for each processor second, against those of the row's second command.
pub(super) const TIMES_NGINX: Figure =
    figure("times nginx", |reports| quiet(&reports[1..], COST) / quiet(reports, COST));

/// The same for goodput, of the two servers in one `lab peers`.
pub(super) const GOODPUT_TIMES_NGINX: Figure =
    figure("times nginx", |reports| peer(&reports[0], 0, GOODPUT) / peer(&reports[0], 1, GOODPUT));

/// The same for bytes for each processor second.
pub(super) const PEERS_TIMES_NGINX: Figure =
    figure("times nginx", |reports| peer(&reports[0], 1, COST) / peer(&reports[0], 0, COST));
pub(super) const PEERS_COST: Figure = figure("s/GB", |reports| peer(&reports[0], 0, COST));
pub(super) const PEERS_READ: Figure = figure("% read from disk", |reports| {
    100.0 * peer(&reports[0], 0, DISK) / peer(&reports[0], 0, GOODPUT)
});

/// The first `lab peers` has several edges, and the second has one.
pub(super) const COST_TIMES_ONE_EDGE: Figure = figure("cost times one edge's", |reports| {
    peer(&reports[0], 0, COST) / peer(&reports[1], 0, COST)
});
pub(super) const PEERS_LINES: Figure =
    figure("% of lines", |reports| peer(&reports[0], 0, "line_percent"));
pub(super) const PEERS_FAILED: Figure = figure("failed", |reports| peer(&reports[0], 0, "failed"));

/// The first `lab link` has loss, and the second has none.
pub(super) const SMALL_FILES_KEPT: Figure =
    figure("% kept", |reports| 100.0 * small_files(reports) / small_files(&reports[1..]));
pub(super) const SMALL_FILES: Figure = figure("files/s", small_files);

fn small_files(reports: &[Value]) -> f64 {
    number(&reports[0]["small_files"][0]["per_second"])
}

/// What a crowd gets, of what a smaller one does.
pub(super) const GOODPUT_KEPT: Figure = figure("% of the smaller crowd's goodput", |reports| {
    100.0 * quiet(reports, GOODPUT) / quiet(&reports[1..], GOODPUT)
});
