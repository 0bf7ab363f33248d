//! The client against mock edges on loopback.

mod channels;
mod clock;
mod discovery;
mod dishonest;
mod edge;
mod failover;
mod freed;
mod freshness;
mod heat;
mod mirror;
mod mirrors;
mod overlay;
mod overload;
mod proxy;
mod reading;
mod region;
#[cfg(unix)]
mod replacing;
mod saving;
mod stalling;
mod witnesses;
