//! A real follower on real links, below parents that each test scripts.

mod compactions;
mod memory;
mod pages;
mod scene;
