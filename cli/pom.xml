<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pinlog</groupId>
    <artifactId>pinlog-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>pinlog-cli</artifactId>
  <description>Commands, process wiring and the demo.</description>
  <dependencies>
    <dependency>
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-worker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-importer</artifactId>
    </dependency>
    <dependency>
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-harness</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
