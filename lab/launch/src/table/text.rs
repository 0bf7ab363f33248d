//! The table for a reader.

use std::fmt::{self, Display, Formatter};

use super::Table;
use super::spread::{Rows, Spread};

/// The width of a row's name.
const NAME: usize = 38;

impl Display for Table {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.headline(f)?;
        spreads(f, "Phases, in seconds", &self.phases_seconds)?;
        if let Some(shipping) = self.shipping {
            let (publish, moving) = (shipping.publish_seconds, shipping.move_seconds);
            writeln!(
                f,
                "  Beforehand, `publish` took {publish:.1} s and `channel set` {moving:.1} s."
            )?;
            writeln!(f, "  The move counts from the start of that command.")?;
        }
        spreads(f, "Finished, by group", &self.finished_seconds_by_group)?;
        spreads(f, "One player", &self.one_player)?;
        figures(f, "Relays", &self.relays)?;
        if !self.mirror.is_empty() {
            figures(f, "The mirror", &self.mirror)?;
        }
        figures(f, "Percent of the time until 90% had finished", &self.time_spent_percent)?;
        self.machines(f)?;
        writeln!(f, "\nPercent of the uplinks in use, in each 10 s")?;
        for (region, spells) in &self.uplinks_used_percent {
            writeln!(f, "  {region:10}{}", series(spells, 4, 0))?;
        }
        self.tail(f)
    }
}

impl Table {
    fn headline(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { shape, players, failed, limit, limit_seconds, last_over_limit, .. } = self;
        let through = if self.peer.is_some() { "nginx" } else { "Ridgeline" };
        let (megabytes, edges) = (shape.patch_bytes as f64 / 1e6, shape.edges());
        writeln!(
            f,
            "{players} players took {megabytes:.1} MB from {edges} edges of {through}. {failed} failed."
        )?;
        let Spread { half, p90, last, .. } = self.finished_seconds;
        writeln!(
            f,
            "Half had finished at {half:.1} s, 90% at {p90:.1} s and the last at {last:.1} s."
        )?;
        writeln!(
            f,
            "That is {last_over_limit:.2} times the limit of {limit_seconds:.1} s: the uplinks need \
             {:.1} s, and the slowest line {:.1} s.",
            limit.by_uplinks, limit.by_lines
        )?;
        writeln!(
            f,
            "{:.1}% came from abroad, and {:.1}% beyond the need ({:.1}% on the lines). Full lines \
             dropped {:.1}% of packets.",
            self.abroad_percent,
            self.beyond_need_percent,
            self.beyond_need_on_lines_percent,
            self.overflowed_percent
        )?;
        for reason in &self.invalid_because {
            writeln!(f, "Not valid: {reason}.")?;
        }
        for (cause, count) in &self.failures {
            writeln!(f, "{count} failed: {}", cause.escape_debug())?;
        }
        for (mishap, count) in &self.mishaps {
            writeln!(f, "{count} x {}", mishap.escape_debug())?;
        }
        Ok(())
    }

    fn machines(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "\nMachines, in percent  Count  Computing  Busiest  Stolen  Queued  Disk  Late packets  Lost"
        )?;
        for (name, it) in &self.machines {
            writeln!(
                f,
                "  {name:18}{:7}{:11.0}{:9.0}{:8.0}{:8.0}{:6.0}{:14.2}{:6.2}",
                it.count,
                it.computing_percent,
                it.busiest_computing_percent,
                it.stolen_percent,
                it.queued_percent,
                it.disk_percent,
                it.late_percent,
                it.lost_percent
            )?;
        }
        for processor in &self.processors {
            writeln!(f, "  {}", processor.escape_debug())?;
        }
        if !self.slow_machines.is_empty() {
            writeln!(f, "  These were slow, and touched {} players:", self.slowed_players)?;
        }
        self.slow_machines
            .iter()
            .try_for_each(|(place, why)| writeln!(f, "    machine {place}: {why}"))
    }

    fn tail(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let causes = self.tail.causes.iter().map(|(cause, count)| format!("{cause} ({count})"));
        let causes = causes.collect::<Vec<_>>().join(", ");
        write!(f, "\nWhy the last {} were last: {causes}", self.tail.players)?;
        for it in &self.tail.last {
            write!(
                f,
                "\n  {} in {} on {} Mbit/s, at {:.1} s, {:.0}% from abroad; Mbit/s in each 10 s:{}",
                it.id,
                it.region,
                it.line_mbit,
                it.finished_seconds,
                it.abroad_percent,
                series(&it.mbit, 4, 1)
            )?;
        }
        Ok(())
    }
}

fn spreads(f: &mut Formatter<'_>, title: &str, rows: &Rows<Spread>) -> fmt::Result {
    writeln!(f, "\n{title:NAME$}      Half     90%     99%    Last")?;
    for (name, it) in rows.iter().filter(|(_, spread)| !spread.half.is_nan()) {
        let values = series(&[it.half, it.p90, it.p99, it.last], 7, 1);
        writeln!(f, "  {:NAME$}{values}", name.replace('_', " "))?;
    }
    Ok(())
}

fn figures(f: &mut Formatter<'_>, title: &str, rows: &Rows<f64>) -> fmt::Result {
    writeln!(f, "\n{title}")?;
    rows.iter().try_for_each(|(name, it)| writeln!(f, "  {:NAME$}{it:8.1}", name.replace('_', " ")))
}

fn series(values: &[f64], width: usize, decimals: usize) -> String {
    values.iter().map(|value| format!(" {value:width$.decimals$}")).collect()
}
