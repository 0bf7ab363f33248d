//! A real follower on real links, below parents that each test scripts.

mod pages;
mod scene;
