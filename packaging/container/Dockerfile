# The keelring command, for TCP. From the top of the repository:
#
#     docker build -f packaging/container/Dockerfile -t keelring:0.1.0 .
#
# A memory node needs a tmpfs or a hugetlbfs for its region. See docs/containers.md.
FROM docker.io/library/rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release --package keelring-cli && strip target/release/keelring

FROM docker.io/library/debian:bookworm-slim
COPY --from=build /source/target/release/keelring /usr/local/bin/keelring
ENV KEELRING_POOL=/etc/keelring/pool.toml
USER 900:900
ENTRYPOINT ["keelring"]
CMD ["--help"]
