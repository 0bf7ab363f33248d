//! A real follower on real links, below parents that each test scripts.

mod compactions;
mod damage;
mod memory;
mod pages;
mod parents;
mod scene;
mod usurpers;
mod withdrawals;
