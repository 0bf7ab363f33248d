//! The frontend and a real relay on loopback sockets, with a stand-in for the registry and the disk.

mod asks;
mod connections;
mod datagrams;
mod files;
mod full_table;
mod harness;
mod lossy_child;
mod memory;
mod mirrors;
mod names;
mod revocation;
mod shelf;
mod tickets;
mod withdrawal;
