//! The compiler, from source text to projected programs.

#![cfg(test)]

mod attacks;
mod common;
mod dishonest_clients;
mod examples;
mod limits;
mod misleading;
mod open_bugs;
mod posted;
mod random_programs;
mod refusals;
mod selection;
