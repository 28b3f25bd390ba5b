# A whole studio on one machine: a store, a CDN, two origins and three seeders. docs/guide/deploying.md has the steps.
name: patchswarm

x-server: &server
  AWS_ENDPOINT_URL: http://store:9000
  AWS_ACCESS_KEY_ID: server
  AWS_SECRET_ACCESS_KEY: ${SERVER_SECRET:?}

services:
  store:
    image: quay.io/minio/minio
    command: [minio, server, --quiet, /data]
    environment:
      MINIO_ROOT_USER: root
      MINIO_ROOT_PASSWORD: ${ROOT_SECRET:?}
      MINIO_UPDATE: "off"
      MINIO_BROWSER: "off"
    volumes: ["store:/data"]
    restart: unless-stopped

  buckets:
    image: quay.io/minio/mc
    entrypoint: [sh, /setup/buckets.sh]
    environment:
      MC_HOST_store: http://root:${ROOT_SECRET:?}@store:9000
      STUDIO_SECRET: ${STUDIO_SECRET:?}
      SERVER_SECRET: ${SERVER_SECRET:?}
    volumes: [".:/setup:ro"]
    depends_on: [store]

  cdn:
    image: nginx:stable
    command: [nginx, -e, stderr, -p, /data, -c, /setup/nginx.conf]
    volumes: [/data, "./nginx.conf:/setup/nginx.conf:ro"]
    depends_on:
      buckets: { condition: service_completed_successfully }
    restart: unless-stopped

  # For the studio's commands, and for a player. Only this one sees the publisher's key.
  studio:
    image: patchswarm
    profiles: [commands]
    environment:
      AWS_ENDPOINT_URL: http://store:9000
      AWS_ACCESS_KEY_ID: studio
      AWS_SECRET_ACCESS_KEY: ${STUDIO_SECRET:?}
      SSL_CERT_FILE: /data/fullchain.pem
    volumes: ["./studio:/data"]
    depends_on: [cdn]

  origin-0:
    image: patchswarm
    command: &serve [serve, --config, /game/patchswarm.toml, --key, /own/origin.key, --keys, /game, --state, /data,
                     --tls-cert, /game/fullchain.pem, --tls-key, /game/privkey.pem]
    environment: *server
    # What is replaced while a server runs lies in a mounted folder. A mounted file would never show a renamed successor.
    volumes: ["./origin-0:/data", "./studio/keys/origin-0.key:/own/origin.key:ro", "./for-origins:/game:ro"]
    ports: ["127.0.0.1:7480:7480"]
    depends_on: [cdn]
    restart: on-failure

  origin-1:
    image: patchswarm
    command: *serve
    environment: *server
    volumes: ["./origin-1:/data", "./studio/keys/origin-1.key:/own/origin.key:ro", "./for-origins:/game:ro"]
    depends_on: [cdn]
    restart: on-failure

  # Scale it with `docker compose up -d --scale seeder=10`.
  seeder:
    image: patchswarm
    # The image's user owns its home, and so each replica's own volume there.
    command: [serve, --join, "https://origin-0:7443", --token-file, /game/join.token, --state, /home/nonroot]
    environment:
      SSL_CERT_FILE: /game/fullchain.pem
    volumes: [/home/nonroot, "./for-seeders:/game:ro"]
    deploy: { replicas: 3 }
    restart: on-failure

volumes:
  store:
