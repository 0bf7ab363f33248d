//! Made-up readings for tests.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ridgeline_proof::{Addresses, Role, Standing};

use crate::probe::Health;
use crate::{Figures, Metrics, Overview, Reading};

/// A healthy node with these samples, one a line. Its id begins with its role.
pub fn reading(id: &str, samples: &str) -> Reading {
    let roles = [Role::Registry, Role::Origin, Role::Core, Role::Edge];
    let role = roles.into_iter().find(|role| id.starts_with(&role.to_string())).unwrap();
    let metrics = Metrics::parse(&format!("\n{samples}").replace('\n', "\nridgeline_"));
    let address = (Ipv4Addr::LOCALHOST, 1).into();
    Reading {
        unread: None,
        id: id.parse().unwrap(),
        role,
        region: "north".parse().unwrap(),
        group: None,
        standing: Standing::Active,
        health: Health::Healthy,
        figures: Some(Figures::of(&metrics)),
        at: Instant::now(),
        addresses: Addresses {
            control: address,
            publish: None,
            udp: None,
            http: None,
            https: None,
            admin: address,
            ipv6: None,
            outgoing: Vec::new(),
        },
        metrics: Some(metrics),
    }
}

/// The overview after these surveys, which are a second apart.
pub fn overview_of(surveys: impl IntoIterator<Item = Vec<Reading>>) -> Overview {
    let (mut at, mut overview) = (Instant::now(), Overview::default());
    for readings in surveys {
        at += Duration::from_secs(1);
        overview.update(at, readings.into_iter().map(|node| Reading { at, ..node }).collect());
    }
    overview
}
