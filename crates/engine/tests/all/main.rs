mod generated;
mod generator;
mod scattered;
