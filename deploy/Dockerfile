# From the folder of an unpacked release: docker build -f deploy/Dockerfile -t almanac .
FROM eclipse-temurin:25-jre
RUN useradd --system --uid 7400 --no-create-home almanac
COPY bin /opt/almanac/bin
COPY lib /opt/almanac/lib
ENV PATH=/opt/almanac/bin:$PATH
USER 7400
EXPOSE 7400
ENTRYPOINT ["almanac"]
