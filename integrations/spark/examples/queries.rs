//! Prints the templates of TPC-H's 22 queries for the checks, with a form feed after each.

fn main() {
    (1..).map_while(tpchgen::q_and_a::queries::query).for_each(|query| print!("{query}\x0c"));
}
