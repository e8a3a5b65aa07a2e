# Build in an unpacked distribution: docker build --tag pinlog:0.5.0 --file examples/kubernetes/Dockerfile .
FROM eclipse-temurin:25-jdk
RUN useradd --system --uid 7400 --user-group --home-dir /var/lib/pinlog pinlog
COPY bin /opt/pinlog/bin
COPY lib /opt/pinlog/lib
COPY libexec /opt/pinlog/libexec
COPY examples/*.jar /opt/pinlog/examples/
ENV PATH=/opt/pinlog/bin:$PATH
# The JVM cache depends on the JARs' modification times, so it is created after they are copied.
RUN pinlog optimize
USER 7400:7400
EXPOSE 7400
ENTRYPOINT ["pinlog"]
