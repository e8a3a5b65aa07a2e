<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pinlog</groupId>
    <artifactId>pinlog-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>pinlog-transfers</artifactId>
  <description>The money transfer workload and its model, for the simulator and the audit.</description>
  <dependencies>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-api</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-client</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-testkit</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
  </dependencies>
</project>
