# An image for routers, origins and the commands. docs/deployment.md shows how to run it.
FROM docker.io/library/debian:12-slim AS build
COPY . /source
RUN /source/scripts/package /packages

FROM docker.io/library/debian:12-slim
# The fixed ID lets volumes and identity files keep their owner across images.
RUN --mount=type=bind,from=build,source=/packages,target=/packages \
    groupadd --gid 6363 rankcast && \
    useradd --uid 6363 --gid 6363 --home-dir /var/lib/rankcast --shell /usr/sbin/nologin rankcast && \
    apt-get update && \
    apt-get install --yes --no-install-recommends /packages/*.deb && \
    rm -rf /var/lib/apt/lists/* && \
    install --directory --owner=6363 --group=6363 --mode=750 \
      /var/lib/rankcast /var/lib/rankcast-router /var/cache/rankcast
USER 6363:6363
EXPOSE 6363/udp 6363/tcp
ENTRYPOINT ["/usr/bin/rankcast"]
CMD ["router", "--config", "/etc/rankcast/router.toml"]
