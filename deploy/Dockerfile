# An origin, a seeder or any other command. Build it in a folder that has the program `patchswarm`. docs/guide/deploying.md has the steps.

# Any image with glibc, libgcc and the web's root certificates will do.
ARG BASE=gcr.io/distroless/cc-debian12
FROM ${BASE}
COPY patchswarm /usr/local/bin/patchswarm
USER 65532:65532
WORKDIR /data
ENV PATCHSWARM_LISTEN=0.0.0.0:7400 PATCHSWARM_HTTP=0.0.0.0:7480
EXPOSE 7400/udp 7400/tcp 7443/tcp 7480/tcp
ENTRYPOINT ["/usr/local/bin/patchswarm"]
