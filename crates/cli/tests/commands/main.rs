//! The commands, run as an operator would run them.

mod bad_input;
mod memnode;
mod rig;
mod setting_up;
mod watching;
